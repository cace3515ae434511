// Command provision writes the files of a local cluster, from the devcluster.Options in its JSON argument.
// Package modelbuild compiles it in the measured tree, so that an earlier release gets files in its own formats.
package main

import (
	"encoding/json"
	"log"
	"os"

	"github.com/tinmoor/coset/internal/devcluster"
)

func main() {
	var options devcluster.Options
	if err := json.Unmarshal([]byte(os.Args[len(os.Args)-1]), &options); err != nil {
		log.Fatal(err)
	}
	if _, err := devcluster.Provision(options); err != nil {
		log.Fatal(err)
	}
}
