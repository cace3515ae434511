// Package durability checks promise P1 where it is weakest. Servers are lost in the middle of every kind of write, and the promised
// loss of a group plus 2 servers follows the acknowledgements with repair paused. Each acknowledged write must then be readable.
package durability
