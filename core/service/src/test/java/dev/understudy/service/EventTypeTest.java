package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.api.Events;
import dev.understudy.api.Key;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.wire.Encoder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Two services whose events look the same. */
class EventTypeTest {
  interface Hub {
    record Note(String service) {}

    @Write
    void emit(@Key String key);
  }

  interface Mail {
    record Sent(String service) {}

    @Write
    void send(@Key String key);
  }

  static class StoredHub implements Hub {
    StoredHub(Store store, Events<Note> events) {}

    @Override
    public void emit(String key) {}
  }

  static class StoredMail implements Mail {
    StoredMail(Store store, Events<Sent> events) {}

    @Override
    public void send(String key) {}
  }

  private static EventType typeOf(Class<?>... hosted) {
    return EventType.of(Services.bind(List.of(hosted), Map.of()).description());
  }

  @Test
  void aClassInAServicesInterfaceStandsForNoOtherService() {
    EventType before = typeOf(StoredHub.class);
    assertEquals(
        "the cluster hosts Hub, not Mail",
        assertThrows(IllegalArgumentException.class, () -> before.serviceWith(Mail.Sent.class))
            .getMessage());
    assertEquals("Mail", typeOf(StoredHub.class, StoredMail.class).serviceWith(Mail.Sent.class));
  }

  /** The events of a service that is yet to be added. */
  record Parcel(String service) {}

  @Test
  @ExpectedToFail(value = "such a class goes by its shape", with = "nothing was thrown")
  void norDoesOneInNoInterface() {
    EventType before = typeOf(StoredHub.class);
    assertThrows(IllegalArgumentException.class, () -> before.serviceWith(Parcel.class));
  }

  @Test
  void anEventsOwnFieldCannotPassForTheNameOfItsService() {
    byte[] note = new Encoder(16).putInt(5).putString("Mail").toBytes();
    assertEquals(List.of("service", "Mail"), typeOf(StoredHub.class).fieldsOf(note));
    assertEquals(
        List.of("value.service", "Mail"), typeOf(StoredHub.class, StoredMail.class).fieldsOf(note));
  }
}
