package dev.understudy.env;

/** What a certificate allows. Without TLS every connection has {@link #ALL}. */
public enum Rights {
  /** May call the service and read routes. */
  CLIENT,
  /** As a client, and may also read status and give operator commands. */
  OPERATOR,
  /** A node or manager: may replicate, report and read routes. */
  SERVER,
  ALL,
  /** As a client, and may listen for the gateway's or the status page's callers. */
  GATEWAY
}
