# `coset-luks attach` erased a volume with a damaged superblock

**Found by** a developer who read the script (a model).

**Symptom.** `attach` of a used volume ran `mkfs.ext4` if `blkid` recognized nothing in it. `e2fsck` could have restored the shares or the server's key.

**Cause.** The absence of a superblock counted as proof that the volume was new.

**Fix.** `format` labels the LUKS header as blank, and the first `attach` removes that label. Any other volume without a file system is refused.

**Cost.** A volume that an earlier release formatted and never attached needs `mkfs.ext4` by hand.

**Test.** `TestTangRotationErasesDiscardedDisks`, with a real LUKS header and mocks for the mapping.
