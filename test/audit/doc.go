// Package audit checks Coset's secrecy by exact linear algebra on what the production client and
// servers draw, send and store. docs/secrecy.md describes the method.
//
// go test runs a short form. make audit runs the full one.
package audit
