package dev.understudy.gateway.pipeline;

import dev.understudy.client.Client;
import dev.understudy.env.Environment;

/** What the pipelines on one loop share. Make it on that loop. */
public final class Backend {
  public final Environment env;
  public final Budget budget;

  final Client client;
  final ServiceCommands catalog;

  /**
   * Starts to follow the service's schema.
   *
   * @param client one that is ready
   * @param bytes for open commands, and as much again for results that wait
   */
  public Backend(Environment env, Client client, long bytes, WriteDefaults defaults) {
    this.env = env;
    this.client = client;
    // A refusal would close its connection. The budget pushes back instead.
    client.neverShed();
    budget = new Budget(bytes);
    catalog = new ServiceCommands(env, client, defaults);
  }

  /** From any thread. The client stays open. */
  public void close() {
    catalog.news.close();
  }
}
