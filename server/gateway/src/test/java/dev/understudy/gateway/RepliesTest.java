package dev.understudy.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.api.Events;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.gateway.pipeline.Reply;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.EventType;
import dev.understudy.service.Services;
import dev.understudy.service.events.StoredEvent;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepliesTest extends GatewayFixture {
  public interface Serials {
    @Read
    long last(@Key String key);
  }

  RepliesTest() throws IOException {
    super(new StubCluster(Serials.class));
  }

  @ParameterizedTest
  @CsvSource({
    "PING, ''",
    "info, ''",
    "INFO, ''",
    "CLIENT SETINFO LIB-NAME ioredis, ''",
    "CLIENT SETINFO LIB-NAME node-redis, ''",
    "CLIENT SETINFO LIB-NAME jedis-for-javascript, ''",
    "CLIENT SETINFO LIB-NAME jedis, :",
    "CLIENT SETINFO LIB-NAME Lettuce(spring-data-redis), :",
    "CLIENT SETINFO LIB-NAME redis-py, :"
  })
  void aLargeNumberIsAnIntegerOnlyForALibraryThatIsKnownToHoldIt(String opening, String type)
      throws IOException {
    cluster.script = call -> call.returns(out -> out.putSigned(1799406390123148291L));
    RespClient client = connect();
    client.ask(opening);
    assertEquals(type + "1799406390123148291", client.ask("SERIALS.LAST k"));
  }

  @ParameterizedTest
  @CsvSource({
    "9007199254740944, :",
    "-9007199254740944, :",
    "9007199254740945, ''",
    "-9007199254740945, ''",
    "-9223372036854775808, ''"
  })
  void largeIsWhatAParserThatSumsCharactersInADoubleWouldRound(long number, String type)
      throws IOException {
    cluster.script = call -> call.returns(out -> out.putSigned(number));
    assertEquals(type + number, connect().ask("SERIALS.LAST k"));
  }

  @Test
  void halfASurrogatePairKeepsItsThreeBytes() {
    ByteBuf out = Unpooled.buffer();
    Replies.write("a" + (char) 0xD83D, false, 100, out);
    assertEquals("24340d0a61eda0bd0d0a", ByteBufUtil.hexDump(out));
  }

  @Test
  void aGroupsReaderHearsThatAnErrorHasTakenThePlaceOfItsEvents() {
    EventType type = EventType.of(Services.bind(EarlyClientTest.First.Ledger.class).description());
    byte[] account = new Encoder(8).putInt(1).putBoolean(true).toBytes();
    List<StoredEvent> events =
        Collections.nCopies(9, new StoredEvent("ann", new Cursor(1, 1), account));
    List<String> heard = new ArrayList<>();
    Reply.Entries entries = new Reply.Entries(type, events, failure -> heard.add(failure.code()));
    Replies.write(entries, false, 10_000, Unpooled.buffer());
    assertEquals(List.of(), heard);
    Replies.write(entries, false, 100, Unpooled.buffer());
    assertEquals(List.of("UNKNOWN"), heard);
  }

  public record Rung() {}

  public static final class Bell implements Serials {
    public Bell(Store store, Events<Rung> events) {}

    @Override
    public long last(String key) {
      return 0;
    }
  }

  /** Redis has none without, and Lettuce then takes the next entry's id for a field. */
  @Test
  void everyEntryHasAField() {
    StoredEvent rung = new StoredEvent("ann", new Cursor(1, 1), new byte[Integer.BYTES]);
    EventType type = EventType.of(Services.bind(Bell.class).description());
    ByteBuf out = Unpooled.buffer();
    Replies.write(new Reply.Streams(type, List.of(List.of(rung))), false, 1000, out);
    assertTrue(out.toString(US_ASCII).endsWith("*2\r\n$5\r\nvalue\r\n$0\r\n\r\n"));
  }
}
