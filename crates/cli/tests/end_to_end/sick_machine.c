// Preloaded. While a file of that name exists, writes and syncs in `data-0` hang, or no thread can be started,
// or none by the collector of a certificate, or only eight by presolve, or syncs take 20 ms each, one after another.
// A process may start only so many threads as `MOST_THREADS` says.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static void hang(int file) {
    char link[32], path[4096] = {0};
    if (access("disk-hangs", F_OK)) return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/data-0")) return;
    while (!access("disk-hangs", F_OK)) usleep(100000);
}

ssize_t write(int file, const void *bytes, size_t length) {
    hang(file);
    return REAL(write)(file, bytes, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t at) {
    hang(file);
    return REAL(pwrite64)(file, bytes, length, at);
}

int fsync(int file) {
    static pthread_mutex_t head = PTHREAD_MUTEX_INITIALIZER;
    hang(file);
    if (!access("disk-is-slow", F_OK)) {
        pthread_mutex_lock(&head);
        usleep(20000);
        pthread_mutex_unlock(&head);
    }
    return REAL(fsync)(file);
}

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
    static _Atomic int of_presolve, of_all;
    if (getenv("MOST_THREADS") && of_all++ >= atoi(getenv("MOST_THREADS"))) return EAGAIN;
    char name[16] = {0};
    prctl(PR_GET_NAME, name);
    if (!strcmp(name, "certify") && !access("no-threads-to-certify", F_OK)) return EAGAIN;
    if (!strcmp(name, "search") && !access("few-threads-to-presolve", F_OK) && of_presolve++ >= 8) return EAGAIN;
    return access("no-threads", F_OK) ? REAL(pthread_create)(thread, attributes, run, argument) : EAGAIN;
}
