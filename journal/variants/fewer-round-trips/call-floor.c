// The least CPU that a call can take among many processes that mostly sleep. See journal/fewer-round-trips.md.
//
//   gcc -O2 call-floor.c -o call-floor && time ./call-floor tcp      (or udp)
//
// One process sends 600 bytes to 8 of 132 others and reads their replies, 400 times a second. Divide the CPU time by 16,000.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PEERS = 132, FAN_OUT = 8, STAGES = 2000, BYTES = 600 };

static int bound(int type, struct sockaddr_in *address) {
    int end = socket(AF_INET, type, 0), on = 1;
    socklen_t length = sizeof *address;
    *address = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    setsockopt(end, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    if (bind(end, (void *)address, length) || getsockname(end, (void *)address, &length)) abort();
    return end;
}

static void watch(int poller, int end) {
    epoll_ctl(poller, EPOLL_CTL_ADD, end, &(struct epoll_event){.events = EPOLLIN, .data.fd = end});
}

int main(int count, char **words) {
    int type = count > 1 && !strcmp(words[1], "udp") ? SOCK_DGRAM : SOCK_STREAM, ends[PEERS], poller = epoll_create1(0);
    char bytes[BYTES] = {0};
    struct epoll_event event;
    for (int peer = 0; peer < PEERS; peer++) {
        struct sockaddr_in ours, theirs;
        int far = bound(type, &theirs);
        ends[peer] = bound(type, &ours);
        if (type == SOCK_STREAM) listen(far, 1);
        if (connect(ends[peer], (void *)&theirs, sizeof theirs)) abort();
        if (type == SOCK_STREAM) far = accept(far, 0, 0);
        else if (connect(far, (void *)&ours, sizeof ours)) abort();
        watch(poller, ends[peer]);
        if (fork()) continue;
        watch(poller = epoll_create1(0), far);
        while (epoll_wait(poller, &event, 1, -1) && recv(far, bytes, BYTES, 0) > 1) send(far, bytes, BYTES, 0);
        return 0;
    }
    for (int stage = 0; stage < STAGES; stage++, usleep(2500)) {
        for (int first = rand(), call = 0; call < FAN_OUT; call++) send(ends[(first % PEERS + call) % PEERS], bytes, BYTES, 0);
        for (int call = 0; call < FAN_OUT; call++) epoll_wait(poller, &event, 1, -1), recv(event.data.fd, bytes, BYTES, 0);
    }
    for (int peer = 0; peer < PEERS; peer++) send(ends[peer], bytes, 1, 0), wait(0);
}
