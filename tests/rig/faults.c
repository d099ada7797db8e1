/* Preloaded into a server, to give it a wrong clock, a failing disk or a pause. faults.py steers it through a shared file. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static volatile struct {
  long wall_ms, steady_ms, log_writes_fail, log_writes_hang, note_writes_hang, note_syncs_hang, syncs_hang, sync_ms, pause_before_bind;
} none, *f = &none;
static long raw(long n, long a, long b, long c, long d, long e, long g) {
  register long r10 asm("r10") = d, r8 asm("r8") = e, r9 asm("r9") = g;
  asm volatile("syscall" : "+a"(n) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
  if (n < 0 && n > -4096) { errno = -n; return -1; }
  return n;
}
#define CALL(n, a, b, c, d) raw(n, (long)(a), (long)(b), (long)(c), (long)(d), 0, 0)
static void shift(struct timespec *t, long ms) {
  long ns = t->tv_nsec + ms % 1000 * 1000000 + 1000000000;
  t->tv_sec += ms / 1000 + ns / 1000000000 - 1; t->tv_nsec = ns % 1000000000;
}
static int read_clock(clockid_t id, struct timespec *t) {
  if (CALL(SYS_clock_gettime, id, t, 0, 0)) return -errno;
  if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) shift(t, f->wall_ms);
  if (id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_RAW || id == CLOCK_MONOTONIC_COARSE || id == CLOCK_BOOTTIME) shift(t, f->steady_ms);
  return 0;
}
/* The kernel must get a futex's deadline by its own clock. */
long shifted_syscall(long n, long a, long b, long c, long d, long e, long g) asm("syscall");
long shifted_syscall(long n, long a, long b, long c, long d, long e, long g) {
  struct timespec t;
  if (n == SYS_futex && (b & 0x17f) == 9 && d) { t = *(struct timespec *)d; shift(&t, -f->steady_ms); d = (long)&t; }
  return raw(n, a, b, c, d, e, g);
}
static int is_named(int fd, const char *part) {
  char link[40], path[512] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd); CALL(SYS_readlink, link, path, 511, 0);
  return strstr(path, part) != 0;
}
static void nap(void) { nanosleep(&(struct timespec){0, 5000000}, 0); }
ssize_t pwrite64(int fd, const void *b, size_t n, off_t at) {
  while (f->log_writes_hang && is_named(fd, ".log-")) nap();
  if (f->log_writes_fail && is_named(fd, ".log-")) { errno = EIO; return -1; }
  return CALL(SYS_pwrite64, fd, b, n, at);
}
ssize_t write(int fd, const void *b, size_t n) {
  while (f->note_writes_hang && n > 11 && !memcmp(b, "{\"identity\"", 11)) nap();
  return CALL(SYS_write, fd, b, n, 0);
}
static void delay_sync(void) {
  long ms = f->sync_ms;
  if (ms) nanosleep(&(struct timespec){ms / 1000, ms % 1000 * 1000000}, 0);
  while (f->syncs_hang) nap();
}
int fsync(int fd) {
  delay_sync();
  while (f->note_syncs_hang && is_named(fd, ".note")) nap();
  return CALL(SYS_fsync, fd, 0, 0, 0);
}
int fdatasync(int fd) {
  delay_sync();
  return CALL(SYS_fdatasync, fd, 0, 0, 0);
}
int bind(int fd, const void *address, unsigned size) {
  if (f->pause_before_bind) { f->pause_before_bind = 0; raise(SIGSTOP); }
  return CALL(SYS_bind, fd, address, size, 0);
}
/* The server reads one clock without libc, so this process's own copy of the vDSO is redirected. */
__attribute__((constructor)) static void begin(void) {
  int fd = open(getenv("FAULTS"), O_RDWR); f = mmap(0, sizeof none, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0); CALL(SYS_close, fd, 0, 0, 0);
  unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0}; void *to = read_clock; memcpy(jump + 2, &to, 8);
  void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
  fd = open("/proc/self/mem", O_RDWR);
  if (CALL(SYS_pwrite64, fd, jump, 12, entry) != 12) abort();
  CALL(SYS_close, fd, 0, 0, 0);
}
