package coset_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"github.com/tinmoor/coset"
)

// The examples need a cluster, so TestExamples runs them and checks their output.

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func Example() {
	ctx := context.Background()
	client, err := coset.Open(ctx, os.Getenv("COSET_CONFIG"), coset.Options{})
	checkError(err)
	defer client.Close()

	_, err = client.Put(ctx, "genomes", "run7/reads.fa", strings.NewReader(">read1\nGATTACA\n"), coset.PutOptions{})
	checkError(err)

	reader, err := client.Get(ctx, "genomes", "run7/reads.fa")
	checkError(err)
	defer reader.Close()
	_, err = io.Copy(os.Stdout, reader)
	checkError(err)
}

// An Object keeps reading one version while the key changes.
func ExampleClient_OpenObject() {
	ctx := context.Background()
	client, err := coset.Open(ctx, os.Getenv("COSET_CONFIG"), coset.Options{})
	checkError(err)
	defer client.Close()

	options := coset.PutOptions{Metadata: coset.Metadata{"sample": "NA12878"}}
	_, err = client.Put(ctx, "genomes", "pinned.fa", strings.NewReader("GATTACA"), options)
	checkError(err)
	object, err := client.OpenObject(ctx, "genomes", "pinned.fa")
	checkError(err)
	defer object.Close()
	checkError(client.Delete(ctx, "genomes", "pinned.fa"))

	bases := make([]byte, 3)
	_, err = object.ReadAt(bases, 2)
	checkError(err)
	metadata, err := object.ReadMetadata(ctx)
	checkError(err)
	fmt.Println(metadata["sample"], string(bases))
}

// Of several clients that create the same key, exactly one succeeds.
func ExampleConditions() {
	ctx := context.Background()
	client, err := coset.Open(ctx, os.Getenv("COSET_CONFIG"), coset.Options{})
	checkError(err)
	defer client.Close()

	options := coset.PutOptions{Conditions: coset.Conditions{IfNoneMatch: true}}
	for _, owner := range []string{"first", "second"} {
		_, err := client.Put(ctx, "genomes", "run7/owner", strings.NewReader(owner), options)
		if errors.Is(err, coset.ErrPrecondition) {
			fmt.Println(owner, "is refused")
		} else {
			checkError(err)
		}
	}
}

func ExampleClient_CreateUpload() {
	ctx := context.Background()
	client, err := coset.Open(ctx, os.Getenv("COSET_CONFIG"), coset.Options{})
	checkError(err)
	defer client.Close()

	upload, err := client.CreateUpload(ctx, "genomes", "assembled.fa", nil)
	checkError(err)
	var parts []coset.PartInfo
	for index, text := range []string{"GATT", "ACA"} {
		part, err := client.PutPart(ctx, upload, index+1, strings.NewReader(text), coset.PartOptions{})
		checkError(err)
		parts = append(parts, part)
	}
	info, err := client.CompleteUpload(ctx, upload, parts, coset.CompleteOptions{})
	checkError(err)
	fmt.Println(info.Size, "bytes in", info.PartCount, "parts")
}
