package dev.understudy.client;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import java.util.List;

/** Calls a cluster, in bytes. Signatures only so far. */
public final class Client {
  public static Client start(
      Environment env, List<Address> managers, ClientSettings settings, Runnable ready) {
    throw new UnsupportedOperationException();
  }

  public boolean isReady() {
    throw new UnsupportedOperationException();
  }

  public String whyNotReady() {
    throw new UnsupportedOperationException();
  }

  public int partitions() {
    throw new UnsupportedOperationException();
  }

  public byte[] schema() {
    throw new UnsupportedOperationException();
  }

  public RequestId newId() {
    throw new UnsupportedOperationException();
  }

  public RequestId write(String key, byte[] command, Callback callback) {
    throw new UnsupportedOperationException();
  }

  public void write(RequestId id, String key, byte[] command, Callback callback) {
    throw new UnsupportedOperationException();
  }

  public void read(String key, byte[] command, Callback callback) {
    throw new UnsupportedOperationException();
  }

  public void close() {
    throw new UnsupportedOperationException();
  }
}
