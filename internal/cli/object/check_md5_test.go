package object

import (
	"crypto/md5"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

func testCheckMD5(t *testing.T) {
	for _, name := range []string{"a b.fastq", "lane/2.fastq", "md5.txt"} {
		clitest.RunWithInput(t, base.ExitSuccess, name, "put", "-", "genomes/checked/"+name)
	}
	first, second := fmt.Sprintf("%x  ./a b.fastq\r\n", md5.Sum([]byte("a b.fastq"))), fmt.Sprintf("MD5 (lane\\2.fastq) = %X\r\n", md5.Sum([]byte("lane/2.fastq")))
	for _, c := range []struct {
		list     string
		exitCode int
		expected string
	}{
		{"\ufeff" + first + "\r\n" + second, base.ExitSuccess, "2 of 2 listed files match"},
		{first, base.ExitFailure, "UNLISTED lane/2.fastq"},
		{first + first[:32] + " *lane/2.fastq", base.ExitFailure, "MISMATCH lane/2.fastq"},
		{first + second + first[:32] + "\tabsent", base.ExitFailure, "MISSING  absent"},
		{first + second[1:], base.ExitUsage, "line 2"},
		{"\n", base.ExitUsage, "lists no file"},
	} {
		require.NoError(t, os.WriteFile("md5.txt", []byte(c.list), 0o600))
		stdout, stderr := clitest.RunWithInput(t, c.exitCode, "", "check-md5", "md5.txt", "genomes/checked")
		require.Contains(t, stdout+stderr, c.expected)
	}
}

func testCheckMD5Names(t *testing.T) {
	clitest.PutText(t, "ACGT", "genomes/names/Z\u00fcrich.vcf")
	digest := fmt.Sprintf("; comment\n%x  ", md5.Sum([]byte("ACGT")))
	for name, expected := range map[string]struct {
		exitCode int
		message  string
	}{
		"Z\u00fcrich.vcf  ":         {base.ExitSuccess, "1 of 1"},
		"Zu\u0308rich.vcf":          {base.ExitSuccess, "1 of 1"},
		"Z\xfcrich.vcf":             {base.ExitUsage, "line 2 is not UTF-8"},
		"/data/run/Z\u00fcrich.vcf": {base.ExitFailure, "absolute path"},
		"C:\\run\\Z\u00fcrich.vcf":  {base.ExitFailure, "leading directories"},
	} {
		require.NoError(t, os.WriteFile("md5.txt", []byte(digest+name), 0o600))
		stdout, stderr := clitest.RunWithInput(t, expected.exitCode, "", "check-md5", "md5.txt", "genomes/names")
		require.Contains(t, stdout+stderr, expected.message)
	}
}
