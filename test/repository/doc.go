// Package repository checks the source tree against its documentation.
package repository
