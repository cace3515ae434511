// Package reads counts the round trips and bytes of reads, in virtual time, from a lab that is 20 ms from the cluster.
package reads
