package dev.understudy.env;

/** What a certificate allows. Without TLS every connection has {@link #ALL}. */
public enum Rights {
  /** May call the service and read routes. */
  CLIENT,
  /** As a client, and may also read status and give operator commands. */
  OPERATOR,
  /** May act as any node or manager. */
  SERVER,
  ALL,
  /** As a client, and may listen for the gateway's or the status page's callers. */
  GATEWAY,
  /** May act as one node. */
  NODE,
  /** May act as one manager. */
  MANAGER;

  /** Whether it is the certificate of nodes or managers. */
  public boolean isServer() {
    return this == SERVER || namesItsHolder();
  }

  /** Whether the certificate is good for only one id. */
  public boolean namesItsHolder() {
    return this == NODE || this == MANAGER;
  }
}
