package dev.understudy.state.snapshot;

import dev.understudy.service.StateMachine;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** What a heap service saved, in pieces, so that it needs no array of its whole size. */
public final class HeapImage {
  private static final int PIECE_BYTES = 64 << 10;
  private static final int BUFFER_BYTES = 4 << 10;

  final ArrayDeque<byte[]> pieces = new ArrayDeque<>();

  public static HeapImage of(StateMachine instance) throws IOException {
    HeapImage image = new HeapImage();
    try (DataOutputStream out =
        new DataOutputStream(new BufferedOutputStream(image.new Cutter(), BUFFER_BYTES))) {
      instance.save(out);
    }
    return image;
  }

  public long sizeBytes() {
    return pieces.stream().mapToLong(piece -> piece.length).sum();
  }

  public void loadInto(StateMachine instance) throws IOException {
    List<InputStream> streams = new ArrayList<>();
    pieces.forEach(piece -> streams.add(new ByteArrayInputStream(piece)));
    instance.load(new DataInputStream(new SequenceInputStream(Collections.enumeration(streams))));
  }

  private final class Cutter extends OutputStream {
    @Override
    public void write(int value) {
      pieces.add(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int done = 0; done < length; done += PIECE_BYTES) {
        int end = offset + Math.min(length, done + PIECE_BYTES);
        pieces.add(Arrays.copyOfRange(bytes, offset + done, end));
      }
    }
  }
}
