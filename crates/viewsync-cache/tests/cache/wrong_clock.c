/* Preloaded into a server, it adds to the wall clock as many seconds as the file $CLOCK_FILE says. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int file = -1;

__attribute__((constructor)) static void open_file(void) {
    file = open(getenv("CLOCK_FILE"), O_RDONLY | O_CREAT | O_CLOEXEC, 0600);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    long long seconds = 0;
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && pread(file, &seconds, sizeof seconds, 0) > 0)
        time->tv_sec += seconds;
    return result;
}
