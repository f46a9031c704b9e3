// One end of a tunnel over UDP on loopback, which spends some time on each packet, as a cloud's does.
// Usage: tunnel DEVICE NETWORK_NAMESPACE OWN_PORT OTHER_PORT MICROSECONDS
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { BATCH = 64 };

static long nanos(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

static void spend(long micros) {
  for (long end = nanos() + 1000 * micros; nanos() < end;) {}
}

int main(int count, char **words) {
  if (count != 6) errx(2, "usage: tunnel DEVICE NETWORK_NAMESPACE OWN_PORT OTHER_PORT MICROSECONDS");
  long micros = atol(words[5]);
  int udp = socket(AF_INET, SOCK_DGRAM, 0), room = 64 << 20;
  setsockopt(udp, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room);
  struct sockaddr_in address = {AF_INET, htons(atoi(words[3])), {htonl(INADDR_LOOPBACK)}};
  if (bind(udp, (void *) &address, sizeof address)) err(1, "bind");
  address.sin_port = htons(atoi(words[4]));
  if (setns(open(words[2], O_RDONLY), CLONE_NEWNET)) err(1, "setns");
  int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  struct ifreq device = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  strncpy(device.ifr_name, words[1], IFNAMSIZ - 1);
  if (ioctl(tun, TUNSETIFF, &device)) err(1, "tun");
  static char packet[1 << 16];
  struct pollfd both[] = {{tun, POLLIN}, {udp, POLLIN}};
  while (poll(both, 2, -1) > 0) {
    for (int i = 0, bytes; both[0].revents && i < BATCH && (bytes = read(tun, packet, sizeof packet)) > 0; i++) {
      spend(micros);
      sendto(udp, packet, bytes, 0, (void *) &address, sizeof address);
    }
    for (int i = 0, bytes; both[1].revents && i < BATCH && (bytes = recv(udp, packet, sizeof packet, MSG_DONTWAIT)) > 0; i++) {
      spend(micros);
      if (write(tun, packet, bytes) < 0) break;
    }
  }
}
