package instrument

import (
	"bytes"
	"errors"
	"os"
	"runtime/pprof"
	"time"
)

const cpuProfileDuration = 5 * time.Second

// GetProfiles serves WriteProfiles.
func (Control) GetProfiles(_ struct{}, profiles *map[string][]byte) error {
	var cpu, heap, goroutines bytes.Buffer
	if err := pprof.StartCPUProfile(&cpu); err != nil {
		return err
	}
	time.Sleep(cpuProfileDuration)
	pprof.StopCPUProfile()
	err := errors.Join(pprof.Lookup("heap").WriteTo(&heap, 0), pprof.Lookup("goroutine").WriteTo(&goroutines, 0))
	*profiles = map[string][]byte{"cpu": cpu.Bytes(), "heap": heap.Bytes(), "goroutine": goroutines.Bytes()}
	return err
}

// WriteProfiles stores the CPU, heap and goroutine profiles of the process that runs with configPath. Their paths start with pathPrefix.
func WriteProfiles(configPath, pathPrefix string) error {
	var profiles map[string][]byte
	err := callServer(configPath, "Control.GetProfiles", struct{}{}, &profiles)
	for name, profile := range profiles {
		err = errors.Join(err, os.WriteFile(pathPrefix+"."+name+".pprof", profile, 0o644))
	}
	return err
}
