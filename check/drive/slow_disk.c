/* Preloaded into a server. While the file that SLOW_DISK names exists, each sync first waits for its size, in ms. */
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_late(long call, int fd) {
  struct stat file;
  if (stat(getenv("SLOW_DISK"), &file) == 0) usleep(file.st_size * 1000);
  return syscall(call, fd);
}

int fsync(int fd) { return sync_late(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_late(SYS_fdatasync, fd); }
