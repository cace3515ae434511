// Package renewal tests the renewal of shares on whole clusters: no fault at any step may cost a file its margin.
package renewal
