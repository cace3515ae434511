package upload

import (
	"runtime"
	"sync"
)

// workerPool runs tasks in order on at most one goroutine per core. It has no goroutine while idle.
type workerPool struct {
	mutex       sync.Mutex
	tasks       []func()
	workerCount int
	running     sync.WaitGroup
}

func (p *workerPool) run(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tasks = append(p.tasks, task)
	if p.workerCount < runtime.GOMAXPROCS(0) {
		p.workerCount++
		p.running.Go(func() {
			for task := p.takeTask(); task != nil; task = p.takeTask() {
				task()
			}
		})
	}
}

// takeTask returns nil, and counts the worker as gone, if there is no task.
func (p *workerPool) takeTask() func() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.tasks) == 0 {
		p.workerCount--
		return nil
	}
	task := p.tasks[0]
	p.tasks = p.tasks[1:]
	return task
}
