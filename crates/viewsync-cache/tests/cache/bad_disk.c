// Makes a process's disk as bad as the file named by DISK_FILE says: "full", "slow" or "broken".
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static char fault(void) {
    char letter = 0;
    int file = open(getenv("DISK_FILE"), O_RDONLY | O_CLOEXEC);
    if (file >= 0) {
        if (read(file, &letter, 1) != 1) letter = 0;
        close(file);
    }
    return letter;
}

// Room that was reserved counts as not there, since this cannot refuse the reserving.
static int needs_room(int file, off64_t end) {
    struct stat status;
    char link[32], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    return (fstat(file, &status) == 0 && end > status.st_size) ||
           (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".checkpointing"));
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    if (fault() == 'f' && needs_room(file, offset + length)) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}

int fdatasync(int file) {
    while (fault() == 's') usleep(10000);
    if (fault() == 'b') {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fdatasync, file);
}
