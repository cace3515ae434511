package disk

import "syscall"

// platformMediaErrors holds EFSCORRUPTED of ext4 and XFS, and the block layer's medium error.
var platformMediaErrors = []error{syscall.EUCLEAN, syscall.ENODATA}
