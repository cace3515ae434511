package admin_test

import (
	"github.com/tinmoor/coset/internal/cli"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

func init() { clitest.RunCommand = cli.RunCommand }
