package wait

import "sync"

// Mutex is a lock that may be held across I/O: unlike sync.Mutex, its waiters let the clock of testing/synctest advance.
// Waiters get it in their order of arrival. The zero value is unlocked.
type Mutex struct {
	once  sync.Once
	token chan struct{}
}

func (m *Mutex) getToken() chan struct{} {
	m.once.Do(func() { m.token = make(chan struct{}, 1) })
	return m.token
}

// Lock waits for the mutex.
func (m *Mutex) Lock() { m.getToken() <- struct{}{} }

// TryLock takes the mutex if it is free, and reports whether it was.
func (m *Mutex) TryLock() bool {
	select {
	case m.getToken() <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock releases the mutex, which must be held.
func (m *Mutex) Unlock() { <-m.token }
