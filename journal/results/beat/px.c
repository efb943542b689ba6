// A delay line for many ports. Each line of stdin: FROM TO JITTER_US STALLED_PERMILLE SPELLS.
// Each way takes 900 us and an exponential jitter. A port's machine stalls for that share of the time, for 1.1 ms
// on average and one time in ten for 10. With SPELLS, it adds 1.5 ms each way for a second in every three.
// With SPELLS of -1 it is a bad disk: for 200 ms in every five, at random, half of its packets take 10 ms more.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
typedef struct { int to, spells; double jitter, share, from, until; } Port;
typedef struct Chunk { struct Chunk *next; double due; int len, off; char b[]; } Chunk;
typedef struct { Port *port; int listens, peer, dead; double last; Chunk *head, *tail; } End;
End ends[8192]; int ep, top, busy[8192], nbusy;
double now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
double ex(double m) { return -log(1 - drand48()) * m; }
char *ip;
struct sockaddr_in at(int p) { return (struct sockaddr_in){AF_INET, htons(p), {inet_addr(ip)}}; }
void watch(int fd) { int one = 1; setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &one, 4); epoll_ctl(ep, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.fd = fd}}); }
double delayed(Port *p, double t) {
  t += 900 + ex(p->jitter) + (p->spells < 0 && ((long)(t / 2e5) * 2654435761 + p->to * 40503) / 64 % 5 == 0 && drand48() < .5 ? ex(10000) : 0) + (p->spells > 0 && fmod(t / 1e6 + p->spells * 0.77, 3.1) < 1 ? 1500 : 0);
  while (p->share && p->until < t) { p->from = fmax(p->until, t - 1e6) + ex(2000 / p->share); p->until = p->from + ex(drand48() < .1 ? 10000 : 1100); }
  return p->share && p->from < t ? p->until : t;
}
int main(int argc, char **argv) {
  ip = argv[1];
  signal(SIGPIPE, SIG_IGN); prctl(PR_SET_TIMERSLACK, 1000); ep = epoll_create1(0); srand48(getpid()); int from, to, j, s, sp, one = 1;
  while (scanf("%d %d %d %d %d", &from, &to, &j, &s, &sp) == 5) {
    int fd = socket(AF_INET, SOCK_STREAM, 0); struct sockaddr_in a = at(from); setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &one, 4);
    if (bind(fd, (void *)&a, sizeof a) || listen(fd, 512)) return perror("bind"), 1;
    Port *p = malloc(sizeof *p); *p = (Port){to, sp, j, s / 1e3}; ends[fd] = (End){p, 1}; watch(fd);
  }
  static char buf[1 << 16]; struct epoll_event ev[64];
  for (;;) {
    double t = now(), next = t + 1e6;
    for (int i = 0; i < nbusy; i++) { int fd = busy[i]; End *e = ends + fd; Chunk *c;
      while ((c = e->head) && c->due <= t) {
        if (!c->len) { shutdown(e->peer, SHUT_WR); e->dead = 1; }
        else { int n = send(e->peer, c->b + c->off, c->len - c->off, MSG_DONTWAIT); extern int *__errno_location(void);
          if (n >= 0 ? (c->off += n) < c->len : *__errno_location() == 11) { c->due = t + 200; break; } }
        e->head = c->next; free(c); }
      if (e->head) next = fmin(next, e->head->due);
      else { busy[i--] = busy[--nbusy]; if (e->dead && ends[e->peer].dead) { close(e->peer); close(fd); } } }
    double w = fmax(0, next - now()); struct timespec ts = {w / 1e6, fmod(w, 1e6) * 1e3};
    int n = epoll_pwait2(ep, ev, 64, &ts, 0); t = now();
    for (int i = 0; i < n; i++) { int fd = ev[i].data.fd; End *e = ends + fd;
      if (e->listens) { int a = accept(fd, 0, 0), b = socket(AF_INET, SOCK_STREAM, 0); struct sockaddr_in to = at(e->port->to);
        if (connect(b, (void *)&to, sizeof to)) { close(a); close(b); continue; }
        ends[a] = (End){e->port, 0, b}; ends[b] = (End){e->port, 0, a}; watch(a); watch(b); continue; }
      int len = recv(fd, buf, sizeof buf, MSG_DONTWAIT); if (len <= 0) { len = 0; epoll_ctl(ep, EPOLL_CTL_DEL, fd, 0); }
      Chunk *c = malloc(sizeof *c + len); *c = (Chunk){0, e->last = fmax(e->last, delayed(e->port, t)), len}; memcpy(c->b, buf, len);
      if (e->head) e->tail->next = c; else e->head = c, busy[nbusy++] = fd;
      e->tail = c; }
  }
}
