// Preloaded. The FAIL_AT-th write, sync or rename finds the disk full. What is made, synced or removed is logged.
// The file that MOUNTED names cannot be renamed over, and has room for 100 bytes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int fails(void) {
    static int calls;
    if (__sync_add_and_fetch(&calls, 1) != atoi(getenv("FAIL_AT"))) return 0;
    dprintf(2, "\ndisk: full\n");
    errno = ENOSPC;
    return 1;
}

static int is_mounted(const struct stat *file) {
    struct stat mounted;
    return getenv("MOUNTED") && !stat(getenv("MOUNTED"), &mounted) && mounted.st_ino == file->st_ino;
}

// So that a copy is made of writes.
ssize_t copy_file_range(int from, off64_t *start, int to, off64_t *place, size_t length, unsigned flags) {
    return errno = ENOSYS, -1;
}

ssize_t sendfile64(int to, int from, off64_t *start, size_t length) {
    return errno = ENOSYS, -1;
}

ssize_t write(int file, const void *bytes, size_t length) {
    struct stat kind;
    if (!fstat(file, &kind) && is_mounted(&kind) && lseek(file, 0, SEEK_CUR) + length > 100) return errno = ENOSPC, -1;
    if (!fstat(file, &kind) && S_ISREG(kind.st_mode) && fails()) return -1;
    return REAL(write)(file, bytes, length);
}

int fsync(int file) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || fails()) return -1;
    dprintf(2, "\ndisk: sync %s\n", path);
    return 0;
}

int rename(const char *old, const char *new) {
    struct stat place;
    if (!stat(new, &place) && is_mounted(&place)) return errno = EBUSY, -1;
    dprintf(2, "\ndisk: rename %s\n", new);
    return fails() ? -1 : REAL(rename)(old, new);
}

int unlinkat(int folder, const char *name, int flags) {
    dprintf(2, "\ndisk: remove %s\n", name);
    return REAL(unlinkat)(folder, name, flags);
}
