// delay HOST ONE_WAY_US MB_PER_S LISTEN:TARGET... : a TCP delay line between ports of one address.
// A rate above 0 caps what the targets send back, all together, and is shared fairly.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { FDS = 16384 };
static const long WAITING = 1L << 62;
typedef struct Chunk { struct Chunk *next; long due; int length, sent; char bytes[]; } Chunk;
static int peer[FDS], target[FDS], is_target[FDS], top, turn;
static Chunk *head[FDS], *tail[FDS];

static long now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000000L + t.tv_nsec;
}

static void end(int fd) {
    int both[2] = {fd, peer[fd]};
    for (int i = 0; i < 2; i++) {
        close(both[i]);
        peer[both[i]] = 0;
        for (Chunk *it; (it = head[both[i]]); free(it)) head[both[i]] = it->next;
    }
}

int main(int count, char **words) {
    long delay = atol(words[2]) * 1000, rate = atol(words[3]), free_at = 0;
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {inet_addr(words[1])}};
    int one = 1, poll = epoll_create(1);
    struct epoll_event event = {EPOLLIN}, events[256];
    static char buffer[1 << 18];
    signal(SIGPIPE, SIG_IGN);
    prctl(PR_SET_TIMERSLACK, 1000);
    for (int i = 4, from; i < count; i++) {
        int fd = event.data.fd = socket(AF_INET, SOCK_STREAM, 0);
        sscanf(words[i], "%d:%d", &from, &target[fd]);
        address.sin_port = htons(from);
        setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
        if (bind(fd, (void *)&address, sizeof address) || listen(fd, 1024)) return perror("bind"), 1;
        epoll_ctl(poll, EPOLL_CTL_ADD, fd, &event);
    }
    for (;;) {
        long time = now(), next = time + 900000000;
        // The connections take turns on the link, a chunk each.
        for (int idle = 0; idle <= top && free_at <= time + 200000; idle++) {
            Chunk *it = head[turn = (turn + 1) % (top + 1)];
            while (it && it->due != WAITING) it = it->next;
            if (!it) continue;
            free_at = (free_at > time - 200000 ? free_at : time) + it->length * 1000L / rate;
            it->due = free_at + delay, idle = 0;
        }
        if (free_at > time + 200000) next = free_at - 100000;
        for (int fd = 0; fd <= top; fd++) {
            for (Chunk *it; (it = head[fd]); head[fd] = it->next, free(it)) {
                if (it->due > time) { next = it->due < next ? it->due : next; break; }
                int sent = it->length ? write(fd, it->bytes + it->sent, it->length - it->sent) : -1;
                if (!it->length || (sent < 0 && errno != EAGAIN)) { end(fd); break; }
                if ((it->sent += sent > 0 ? sent : 0) < it->length) { next = time + 100000 < next ? time + 100000 : next; break; }
            }
        }
        time = now();
        int ready = epoll_pwait2(poll, events, 256, &(struct timespec){0, next > time ? next - time : 0}, 0);
        time = now();
        for (int i = 0; i < ready; i++) {
            int fd = events[i].data.fd;
            if (target[fd]) {
                int ends[2] = {accept(fd, 0, 0), socket(AF_INET, SOCK_STREAM, 0)};
                address.sin_port = htons(target[fd]);
                if (connect(ends[1], (void *)&address, sizeof address)) { close(ends[0]), close(ends[1]); continue; }
                for (int j = 0; j < 2; j++) {
                    peer[event.data.fd = ends[j]] = ends[1 - j], is_target[ends[j]] = j;
                    top = ends[j] > top ? ends[j] : top;
                    fcntl(ends[j], F_SETFL, O_NONBLOCK);
                    setsockopt(ends[j], IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
                    epoll_ctl(poll, EPOLL_CTL_ADD, ends[j], &event);
                }
            } else if (peer[fd]) {
                int length = read(fd, buffer, rate && is_target[fd] ? 8192 : sizeof buffer), to = peer[fd];
                if (length < 0 && errno == EAGAIN) continue;
                if (length <= 0) length = 0, epoll_ctl(poll, EPOLL_CTL_DEL, fd, 0);
                Chunk *it = malloc(sizeof *it + length);
                *it = (Chunk){0, rate && is_target[fd] ? WAITING : time + delay, length, 0};
                memcpy(it->bytes, buffer, length);
                *(head[to] ? &tail[to]->next : &head[to]) = it;
                tail[to] = it;
            }
        }
    }
}
