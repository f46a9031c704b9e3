package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.simulation.gateway.Conversation;
import org.junit.jupiter.api.Test;

/** Writes that name a predecessor which the gateway has turned down. */
class InvalidWritesTest {
  @Test
  void theyGetErrTooUntilItIsMended() {
    try (GatewayStory the = new GatewayStory()) {
      Conversation sender = the.connect();
      String one = the.newId();
      String two = the.newId();
      String unordered = "INBOX.APPEND alice one ID " + one;
      String second = "INBOX.APPEND alice two ID " + two + " AFTER " + one;
      String third = "INBOX.APPEND alice three ID " + the.newId() + " AFTER " + two;
      assertEquals("ERR ERR ERR", the.ask(sender, unordered, second, third));
      assertEquals("1 2 3", the.ask(sender, unordered + " AFTER NONE", second, third));
    }
  }
}
