/* Preloaded into a node, this delays each write and flush of a file below SLOW_DISK_FOLDER by the milliseconds that
   SLOW_DISK_DELAY_FILE holds. The wait comes first, so a kill meanwhile loses the write, as a power loss would.
   A negative delay fails the call for lack of space. The file's second number counts the calls that were hindered. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char *folder;
static volatile int32_t *delay_ms;

__attribute__((constructor)) static void attach(void) {
    folder = getenv("SLOW_DISK_FOLDER");
    int file = open(getenv("SLOW_DISK_DELAY_FILE"), O_RDWR);
    delay_ms = mmap(NULL, 2 * sizeof *delay_ms, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (delay_ms == MAP_FAILED) abort();
    close(file);
}

static int fails(int file) {
    if (!delay_ms || !*delay_ms) return 0;
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, folder, strlen(folder))) return 0;
    delay_ms[1]++;
    if (*delay_ms < 0) return errno = ENOSPC;
    for (int32_t waited_ms = 0; waited_ms < *delay_ms; waited_ms += 20) usleep(20000);
    return 0;
}

ssize_t write(int file, const void *bytes, size_t count) {
    return fails(file) ? -1 : syscall(SYS_write, file, bytes, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    return fails(file) ? -1 : syscall(SYS_pwrite64, file, bytes, count, offset);
}

int fsync(int file) {
    return fails(file) ? -1 : syscall(SYS_fsync, file);
}

int fdatasync(int file) {
    return fails(file) ? -1 : syscall(SYS_fdatasync, file);
}
