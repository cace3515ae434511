// Package grants tests prefix grants and the narrow grants of certificates on whole clusters, in virtual time.
package grants
