//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/benchmark/s3client"
)

const (
	mountName    = "coset mount"
	mountTimeout = time.Minute
	// The BAM has alignmentCount reads, alignmentSpacing bases apart, and about 100 MB.
	alignmentCount, alignmentSpacing, alignmentLength = 800_000, 5, 150
	regionLength, regionsPerTurn                      = 1000, 20
	// taggedKeyInterval is the distance between two tagged keys of the listed directory.
	taggedKeyInterval = 100
)

// mountedSystem is a contender whose bucket is mounted on directory. Its store writes S3 parts of 8 MiB.
type mountedSystem struct {
	contender
	directory string
}

// startMount runs command with a new mount point as its last argument, until the suite ends.
func (e *environment) startMount(ctx context.Context, command *exec.Cmd) (string, error) {
	directory, err := e.createDirectory(e.fileDirectory)
	if err != nil {
		return "", err
	}
	command.Args, command.Stderr = append(command.Args, directory), os.Stderr
	if err := e.startProcess(command); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, mountTimeout)
	defer cancel()
	for {
		var status unix.Statfs_t
		if unix.Statfs(directory, &status) == nil && status.Type == unix.FUSE_SUPER_MAGIC {
			e.addCleanup(exec.Command("fusermount3", "-u", "-z", directory).Run)
			return directory, nil
		}
		if err := wait.Sleep(ctx, 50*time.Millisecond); err != nil {
			return "", fmt.Errorf("%s has not mounted %s: %w", command.Path, directory, err)
		}
	}
}

func (e *environment) mountService(ctx context.Context, name string, service *s3client.Service, command *exec.Cmd) (mountedSystem, error) {
	store, err := service.NewStore(8)
	if err != nil {
		return mountedSystem{}, err
	}
	store.PartSize = 8 << 20
	directory, err := e.startMount(ctx, command)
	if err != nil {
		return mountedSystem{}, err
	}
	return mountedSystem{contender{name, []bench.Store{store}, append(service.ProcessIDs, command.Process.Pid)}, directory}, nil
}

// startMounts returns coset mount and, if there is a MinIO, rclone mount with its default settings.
func (e *environment) startMounts(ctx context.Context) (*cosetCluster, []mountedSystem, error) {
	cluster, service, err := e.startBoth(ctx)
	if err != nil {
		return nil, nil, err
	}
	gateway, err := cluster.startGateway()
	if err != nil {
		return nil, nil, err
	}
	system, err := e.mountService(ctx, mountName, gateway.service, cluster.newCommand(ctx, "mount", devcluster.Bucket))
	if err != nil || service == nil {
		return cluster, []mountedSystem{system}, err
	}
	command := exec.CommandContext(ctx, "rclone", "mount", "-q", "--ca-cert", filepath.Join(e.directory, "minio", "public.crt"),
		"--s3-provider", "Minio", "--s3-env-auth", "--s3-endpoint", "https://"+service.Addresses[0], ":s3:"+devcluster.Bucket)
	command.Env = e.newToolEnvironment(service.AccessKey, service.SecretKey)
	other, err := e.mountService(ctx, "rclone mount on MinIO", service, command)
	return cluster, []mountedSystem{system, other}, err
}

// measureMountReads stores all files before the first read, because rclone caches a directory for 5 minutes.
func measureMountReads(ctx context.Context, e *environment) error {
	cluster, systems, err := e.startMounts(ctx)
	if err != nil {
		return err
	}
	bamPath, files := filepath.Join(e.fileDirectory, "sample.bam"), e.newFileSet(e.repeatCount, e.toolFileSize)
	if err := writeIndexedBAM(ctx, bamPath); err != nil {
		return err
	}
	for _, system := range systems {
		if err := errors.Join(files.write(ctx, system.stores), system.putFile(ctx, bamPath), system.putFile(ctx, bamPath+".bai")); err != nil {
			return err
		}
	}
	for index, key := range files.keys {
		for _, system := range systems {
			if err := e.measureRegions(ctx, system, bamPath, uint64(index)); err != nil {
				return err
			}
		}
		if err := e.measureSequentialReads(ctx, cluster, systems, key, files.contents[index]); err != nil {
			return err
		}
	}
	return nil
}

func (s mountedSystem) putFile(ctx context.Context, path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return s.stores[0].Put(ctx, filepath.Base(path), io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
}

// measureSequentialReads compares each mount with the other, and coset mount with coset get. It verifies the copies on tmpfs.
func (e *environment) measureSequentialReads(ctx context.Context, cluster *cosetCluster, systems []mountedSystem, key string, content bench.Content) (err error) {
	measureCommand := func(row string, system contender, command *exec.Cmd) {
		command.Stderr = os.Stderr
		err = errors.Join(err, e.measureTransfer(fmt.Sprintf("%d MB, %s", content.Size/1e6, row), system, content.Size, command.Run))
	}
	for _, system := range systems {
		path := filepath.Join(system.directory, key)
		measureCommand("cat", system.contender, exec.CommandContext(ctx, "cat", path))
		measureCommand("reads of 32 KiB", system.contender, exec.CommandContext(ctx, "dd", "bs=32K", "status=none", "if="+path))
	}
	mount, get := systems[0], contender{name: "coset get", processIDs: cluster.listProcessIDs()}
	path, remotePath, outputPath := filepath.Join(mount.directory, key), devcluster.Bucket+"/"+key, filepath.Join(e.fileDirectory, "output")
	measureCommand("output discarded", mount.contender, exec.CommandContext(ctx, "cat", path))
	measureCommand("output discarded", get, cluster.newCommand(ctx, "get", remotePath, "-"))
	measureCommand("copy to tmpfs", mount.contender, exec.CommandContext(ctx, "cp", path, outputPath))
	err = errors.Join(err, checkAndRemoveFile(outputPath, content))
	measureCommand("copy to tmpfs", get, cluster.newCommand(ctx, "get", remotePath, outputPath))
	return errors.Join(err, checkAndRemoveFile(outputPath, content))
}

func writeIndexedBAM(ctx context.Context, path string) error {
	random, bases, qualities := rand.New(rand.NewPCG(1, 1)), make([]byte, alignmentLength), make([]byte, alignmentLength)
	var alignments bytes.Buffer
	fmt.Fprintf(&alignments, "@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:%d\n", alignmentCount*alignmentSpacing+alignmentLength)
	for index := range alignmentCount {
		for offset := range bases {
			bases[offset], qualities[offset] = "ACGT"[random.IntN(4)], byte('0'+random.IntN(16))
		}
		fmt.Fprintf(&alignments, "r%d\t0\tchr1\t%d\t60\t%dM\t*\t0\t0\t%s\t%s\n", index, 1+index*alignmentSpacing, alignmentLength, bases, qualities)
	}
	command := exec.CommandContext(ctx, "samtools", "view", "-1", "--threads", "4", "--write-index", "-o", path+"##idx##"+path+".bai", "-")
	command.Stdin, command.Stderr = &alignments, os.Stderr
	return command.Run()
}

// measureRegions runs one samtools process for each region, and compares its output with that for the local file.
func (e *environment) measureRegions(ctx context.Context, system mountedSystem, localPath string, seed uint64) error {
	random, latencies := rand.New(rand.NewPCG(seed, 2)), make([]time.Duration, regionsPerTurn)
	for index := range latencies {
		start := 1 + random.IntN(alignmentCount*alignmentSpacing-regionLength)
		region, startTime := fmt.Sprintf("chr1:%d-%d", start, start+regionLength), time.Now()
		actual, err := exec.CommandContext(ctx, "samtools", "view", filepath.Join(system.directory, filepath.Base(localPath)), region).Output()
		latencies[index] = time.Since(startTime)
		expected, localErr := exec.CommandContext(ctx, "samtools", "view", localPath, region).Output()
		if err := errors.Join(err, localErr); err != nil {
			return err
		} else if len(actual) == 0 || !bytes.Equal(expected, actual) {
			return fmt.Errorf("%w: region %s through %s", bench.ErrMismatch, region, system.name)
		}
	}
	e.record("samtools view of 1,000 bases, median", milliseconds, system.name, bench.ComputePercentiles(latencies).P50)
	return nil
}

// measureMountListing times ls in the mount, and a repeated coset find after a write, on one directory of empty files.
func measureMountListing(ctx context.Context, e *environment) error {
	cluster, err := e.startCoset(ctx)
	if err != nil {
		return err
	}
	client, err := coset.Open(ctx, cluster.GetClientConfigPath(), coset.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	putKey := func(index int) error {
		var options coset.PutOptions
		if index%taggedKeyInterval == 0 {
			options.Tags = coset.Tags{"patient": "17"}
		}
		_, err := client.Put(ctx, devcluster.Bucket, formatListedKey(index), strings.NewReader(""), options)
		return err
	}
	writes, writeContext := errgroup.WithContext(ctx)
	writes.SetLimit(2 * smallConcurrency)
	for index := 0; index < e.treeFileCount && writeContext.Err() == nil; index++ {
		writes.Go(func() error { return putKey(index) })
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	directory, err := e.startMount(ctx, cluster.newCommand(ctx, "mount", devcluster.Bucket))
	measureCommand := func(row, system string, expectedLineCount int, command *exec.Cmd) error {
		startTime := time.Now()
		output, err := command.Output()
		e.record(fmt.Sprintf("%d files, %s", e.treeFileCount, row), milliseconds, system, time.Since(startTime).Seconds()*1000)
		if lineCount := bytes.Count(output, []byte("\n")); err == nil && lineCount != expectedLineCount {
			return fmt.Errorf("%w: %s printed %d lines; expected %d", bench.ErrMismatch, row, lineCount, expectedLineCount)
		}
		return err
	}
	measureFind := func(row string) error {
		return measureCommand(row, "Coset CLI", (e.treeFileCount+taggedKeyInterval-1)/taggedKeyInterval,
			cluster.newCommand(ctx, "find", devcluster.Bucket, "--tag", "patient=17", "--index", filepath.Join(e.fileDirectory, "index")))
	}
	err = errors.Join(err, measureFind("first find"))
	for count := 0; count < e.repeatCount && err == nil; count++ {
		err = errors.Join(putKey(0), measureFind("repeated find"),
			measureCommand("ls", mountName, e.treeFileCount, exec.CommandContext(ctx, "ls", directory)))
	}
	return err
}
