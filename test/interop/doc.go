// Package interop runs real S3 and genomics programs against `coset gateway` on a local cluster.
//
// Each file in testdata is a shell script that runs after the settings that the gateway printed.
// Environment variables:
//
//	COSET_INTEROP_REQUIRED=1  fail instead of skipping when a program is missing (`make interop` sets it)
//	COSET_INTEROP_PATH=DIR    look for the programs in DIR first, to test other versions
package interop
