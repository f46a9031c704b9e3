package dev.understudy.emulator;

import dev.understudy.env.Connection;
import dev.understudy.env.Environment;
import dev.understudy.env.Receiver;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A process that notes what it hears. */
final class Peer implements Receiver {
  final Machine machine;
  final Environment env;
  final List<String> heard = new ArrayList<>();
  final List<Connection> accepted = new ArrayList<>();

  Peer(Machine machine) {
    this.machine = machine;
    env = machine.start();
    env.network()
        .listen(
            connection -> {
              accepted.add(connection);
              return this;
            });
  }

  Connection dial(Peer other) {
    return env.network().connect(other.machine.address(), this);
  }

  static void say(Connection connection, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    connection.send(bytes, bytes.length);
  }

  @Override
  public void onFrame(byte[] bytes, int offset, int length) {
    heard.add(new String(bytes, offset, length, StandardCharsets.UTF_8));
  }

  @Override
  public void onClosed(boolean refused, String reason) {
    heard.add(refused ? "refused" : "closed");
  }
}
