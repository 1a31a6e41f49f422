/* An LD_PRELOAD library. While FAULT_FILE exists, a write that extends a file under
   FAULT_DIRECTORY fails with ENOSPC. */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool is_on_full_disk(int fd) {
  const char *fault_file = getenv("FAULT_FILE"), *directory = getenv("FAULT_DIRECTORY");
  if (!fault_file || !directory || access(fault_file, F_OK) != 0) return false;
  char link[64], path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strncmp(path, directory, strlen(directory)) == 0;
}

static bool extends_file(int fd, off_t offset, size_t size) {
  struct stat status;
  return fstat(fd, &status) == 0 && offset + (off_t)size > status.st_size;
}

ssize_t write(int fd, const void *data, size_t size) {
  if (is_on_full_disk(fd) && extends_file(fd, lseek(fd, 0, SEEK_CUR), size)) {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_write, fd, data, size);
}

ssize_t pwrite64(int fd, const void *data, size_t size, off_t offset) {
  if (is_on_full_disk(fd) && extends_file(fd, offset, size)) {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_pwrite64, fd, data, size, offset);
}
