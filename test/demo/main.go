// Command demo runs the main job on a temporary local cluster, through the coset command line.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/tinmoor/coset/internal/config"
)

func main() {
	executable := flag.String("coset", "bin/coset", "path of the coset binary")
	groupCount := flag.Int("groups", 5, "number of groups of 15 servers")
	sizeList := flag.String("sizes", "0,1,4KB,50MB", "comma-separated file sizes")
	flag.Parse()
	var sizes []int64
	for text := range strings.SplitSeq(*sizeList, ",") {
		var size config.ByteSize
		if size.Set(text) != nil {
			fmt.Fprintf(os.Stderr, "demo: -sizes has the invalid size %q\n", text)
			os.Exit(2)
		}
		sizes = append(sizes, int64(size))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runScenario(ctx, os.Stdout, *executable, *groupCount, sizes)
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "demo: %v\n", err)
		os.Exit(1)
	}
}
