package ca

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tinmoor/coset/internal/provision"
)

func newSetPassphraseCommand(flags *issuerFlags) *cobra.Command {
	command := flags.newChangeCommand("set-passphrase", "Encrypt the keys in ca/, or change their passphrase", cobra.NoArgs,
		func(issuer *provision.Issuer, _ []string) error { return issuer.ChangePassphrase() })
	command.Long = `Encrypt the keys in ca/, or change their passphrase. Earlier copies of ca/ keep what they had: destroy them, or run 'rotate-ca'.`
	return allowLimitedKey(flags.registerNewPassphraseFlag(command))
}

func (f *issuerFlags) registerNewPassphraseFlag(command *cobra.Command) *cobra.Command {
	command.Flags().StringVar(&f.options.NewPassphraseFile, "new-passphrase-file", "",
		"`FILE` whose first line is the new passphrase (default the terminal, or else a random one in ca.passphrase)")
	return command
}

// newPassphrasePrompt returns provision.Options.AskPassphrase, which is nil unless standard input is a terminal.
func newPassphrasePrompt(command *cobra.Command) func(prompt string) (string, error) {
	input, isFile := command.InOrStdin().(*os.File)
	if !isFile || !term.IsTerminal(int(input.Fd())) {
		return nil
	}
	return func(prompt string) (string, error) {
		fmt.Fprintf(command.ErrOrStderr(), "%s: ", prompt)
		defer fmt.Fprintln(command.ErrOrStderr())
		state, err := term.GetState(int(input.Fd()))
		if err != nil {
			return "", err
		}
		var passphrase []byte
		done := make(chan error, 1)
		go func() {
			var err error
			passphrase, err = term.ReadPassword(int(input.Fd()))
			done <- err
		}()
		select {
		case err := <-done:
			return string(passphrase), err
		case <-command.Context().Done():
			// An interrupt would otherwise leave the terminal without echo.
			_ = term.Restore(int(input.Fd()), state)
			return "", command.Context().Err()
		}
	}
}
