package dev.understudy.gateway;

import dev.understudy.gateway.pipeline.Command;
import dev.understudy.protocol.Write;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.redis.ArrayHeaderRedisMessage;
import io.netty.handler.codec.redis.BulkStringHeaderRedisMessage;
import io.netty.handler.codec.redis.BulkStringRedisContent;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.InlineCommandRedisMessage;
import io.netty.handler.codec.redis.LastBulkStringRedisContent;
import io.netty.handler.codec.redis.RedisMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers the decoder's pieces into commands. Netty's aggregators would take 512 MB for a word;
 * this gives up a command at the header that shows it to be too large, or to find no room.
 */
final class CommandAssembler extends SimpleChannelInboundHandler<RedisMessage> {
  /** Enough for an XREAD of 10,000 keys. */
  static final int MAX_WORDS = 20_006;

  private static final int OVERHEAD_BYTES = 64;

  /** A command that has been arriving for longer gives way to others when room is short. */
  private static final long SLOW_NANOS = 1_000_000_000;

  /** The command may be valid, but the gateway cannot hold it. */
  static final class NoRoomException extends DecoderException {
    private static final long serialVersionUID = 1;

    NoRoomException() {
      super("the gateway holds too many bytes of commands");
    }
  }

  private final SocketGroup loop;
  private final Channel channel;
  private boolean halfSent;
  private long halfSentNanos;

  /**
   * A list that waited for the next command would grow old, and keep its words alive long after.
   */
  private List<byte[]> words = List.of();

  private long wordsLeft;
  private int bytesLeftInWord;
  private int bytes;
  private boolean broken;

  CommandAssembler(SocketGroup loop, Channel channel) {
    this.channel = channel;
    this.loop = loop;
  }

  boolean isBetweenCommands() {
    return wordsLeft == 0 && !broken;
  }

  int bytesLeftInWord() {
    return bytesLeftInWord;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, RedisMessage piece) {
    if (broken) {
      return;
    }
    // Until the piece has been taken: after a bad one, the rest of the stream means nothing.
    broken = true;
    if (wordsLeft == 0) {
      begin(context, piece);
    } else if (piece instanceof BulkStringHeaderRedisMessage header) {
      addWord(header.bulkStringLength());
    } else if (piece instanceof BulkStringRedisContent content) {
      int length = content.content().readableBytes();
      if (piece instanceof FullBulkStringRedisMessage full) {
        addWord(full.isNull() ? -1 : length);
      }
      byte[] word = words.get(words.size() - 1);
      content.content().readBytes(word, word.length - bytesLeftInWord, length);
      bytesLeftInWord -= length;
      if (piece instanceof LastBulkStringRedisContent && --wordsLeft == 0) {
        emit(context);
      }
    } else {
      throw new DecoderException("a command must be an array of bulk strings");
    }
    broken = false;
  }

  private void begin(ChannelHandlerContext context, RedisMessage piece) {
    words = new ArrayList<>();
    if (piece instanceof ArrayHeaderRedisMessage header) {
      wordsLeft = Math.max(0, header.length());
      checkCount(wordsLeft);
    } else if (piece instanceof InlineCommandRedisMessage line) {
      List<byte[]> typed = InlineWords.split(line.content());
      checkCount(typed.size());
      for (byte[] word : typed) {
        addWord(word.length);
        words.set(words.size() - 1, word);
      }
      bytesLeftInWord = 0;
      if (!typed.isEmpty()) {
        emit(context);
      }
    } else {
      throw new DecoderException("a command must be an array of bulk strings");
    }
  }

  private static void checkCount(long count) {
    if (count > MAX_WORDS) {
      throw new DecoderException("a command may have at most " + MAX_WORDS + " words");
    }
  }

  private void addWord(int length) {
    if (length < 0) {
      throw new DecoderException("a command may not hold a null");
    } else if ((long) bytes + length > Write.MAX_COMMAND_BYTES) {
      throw new DecoderException(
          "a command may take at most " + Write.MAX_COMMAND_BYTES + " bytes");
    } else if (!takeRoom(length + OVERHEAD_BYTES)) {
      giveUp();
      throw new NoRoomException();
    }
    bytesLeftInWord = length;
    bytes += length + OVERHEAD_BYTES;
    words.add(new byte[length]);
  }

  private void giveUp() {
    broken = true;
    loop.commands.giveBack(bytes);
    forgetCommand();
  }

  private boolean takeRoom(int more) {
    while (!loop.commands.take(more)) {
      CommandAssembler slowest = loop.halfSent.stream().findFirst().orElse(this);
      if (slowest.equals(this) || System.nanoTime() - slowest.halfSentNanos < SLOW_NANOS) {
        return false;
      }
      slowest.giveUp();
      slowest.channel.pipeline().fireExceptionCaught(new NoRoomException());
    }
    return true;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (bytes > 0 && !halfSent) {
      halfSent = true;
      halfSentNanos = System.nanoTime();
      loop.halfSent.add(this);
    }
    context.fireChannelReadComplete();
  }

  private void forgetCommand() {
    words = List.of();
    bytes = 0;
    if (halfSent) {
      halfSent = false;
      loop.halfSent.remove(this);
    }
  }

  private void emit(ChannelHandlerContext context) {
    Command command = Command.of(words, bytes);
    forgetCommand();
    context.fireChannelRead(command);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    giveUp();
    context.fireChannelInactive();
  }
}
