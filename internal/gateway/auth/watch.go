package auth

import (
	"errors"
	"sync"
	"time"
)

// checkInterval is the time between two checks of a running request's key pair.
const checkInterval = time.Second

// WatchPair calls onLoss once, in another goroutine, if pair expires, or the keys file no longer allows all that pair does.
// pair is a result of FindPair for token. No call of onLoss runs after stop has returned.
func (r *Keyring) WatchPair(pair *KeyPair, token string, onLoss func(cause error)) (stop func()) {
	if pair == r.owner {
		return func() {}
	}
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(checkInterval, func() {
		err := r.checkPair(pair, token)
		mutex.Lock()
		defer mutex.Unlock()
		if timer != nil && err != nil {
			onLoss(err)
		} else if timer != nil {
			timer.Reset(checkInterval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}

func (r *Keyring) checkPair(pair *KeyPair, token string) error {
	current, err := r.FindPair(pair.AccessKey, token)
	switch {
	case err != nil:
		return err
	case current == nil || current.SecretKey != pair.SecretKey || !current.Includes(&pair.Limits):
		return errors.New("the keys file no longer allows all that it allowed at the start of the request")
	}
	return current.RequireUnexpired(time.Now())
}
