package gatewaytest

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"

	"github.com/tinmoor/coset/internal/gateway/signature"
)

// Process is a running `coset gateway`.
type Process struct {
	*Endpoint
	// Settings is the shell script that the gateway printed.
	Settings string
	PID      int
	command  *exec.Cmd
}

// StartProcess runs the gateway of executable on a free loopback port, with its log on log. It returns once the gateway listens.
func StartProcess(executable, configPath string, log io.Writer, arguments ...string) (*Process, error) {
	return StartProcessWithKeys(Credentials, executable, configPath, log, arguments...)
}

// StartProcessWithKeys is StartProcess with the key pair keys, which may be zero.
func StartProcessWithKeys(keys signature.Credentials, executable, configPath string, log io.Writer, arguments ...string) (*Process, error) {
	command := exec.Command(executable, append([]string{"gateway", "--config", configPath, "--listen", "127.0.0.1:0"}, arguments...)...)
	command.Env = append(os.Environ(), "COSET_S3_ACCESS_KEY="+keys.AccessKey, "COSET_S3_SECRET_KEY="+keys.SecretKey)
	command.Stderr = log
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	var settings strings.Builder
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		settings.WriteString(scanner.Text() + "\n")
		if url, isLastLine := strings.CutPrefix(scanner.Text(), "export S3_ENDPOINT_URL="); isLastLine {
			endpoint := NewEndpoint(strings.Trim(url, "'"))
			endpoint.Credentials = keys
			return &Process{endpoint, settings.String(), command.Process.Pid, command}, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("%s gateway ended before it printed its settings", executable), command.Wait())
}

// Kill ends the process with SIGKILL and waits for it.
func (p *Process) Kill() {
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
}
