package dev.understudy.service;

import dev.understudy.api.Store;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.schema.Schema;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A hosted service, in bytes. It is immutable, so loops can share it. */
public interface Service {
  /** Whether the state lives in a {@link Store}. Otherwise it is on the heap. */
  boolean usesStore();

  /**
   * Whether, in any of its services, each key has an instance, whose state is saved in a group of
   * its own.
   */
  default boolean hasKeyState() {
    return false;
  }

  /** Whether services have been added beside the first. */
  default boolean isSeveral() {
    return false;
  }

  /** Makes a new instance of the first service, or of the one that a {@code ServiceStore} names. */
  StateMachine open(Store store);

  default ClassReloads reloads() {
    return ClassReloads.NONE;
  }

  /** This service, with all instances in one generation of its classes. */
  default Service inGeneration(int generation) {
    return this;
  }

  /** A command's key in UTF-8. It is empty if the command cannot be read. */
  default byte[] keyOf(byte[] bytes, int offset, int length) {
    return new byte[0];
  }

  /** A guess at the name of the group that a command will use, to fetch it early; or empty. */
  default byte[] likelyGroup(byte[] bytes, int offset, int length) {
    byte[] key = keyOf(bytes, offset, length);
    return key.length > 0 && hasKeyState() ? SystemGroups.keyState(key) : key;
  }

  /** The name of the method that a command calls, for messages. */
  default String methodOf(byte[] bytes, int offset, int length) {
    return "the call";
  }

  /** The encoded description of the methods that this build can run. */
  byte[] schema();

  /** The same, decoded. */
  default Schema description() {
    return Schema.decode(schema());
  }

  /** The check for commands, given the schema that every node of the cluster can run. */
  Gate gate(byte[] enabledSchema, int partitions);

  /** Keeps commands that some replica could not apply out of the log. */
  @FunctionalInterface
  interface Gate {
    /** Why the command is not acceptable, or null if it is. */
    @Nullable String objection(byte[] command, boolean write, int partition);

    /**
     * The same as {@link #objection(byte[], boolean, int)} for a command that is part of an array.
     */
    default @Nullable String objection(
        byte[] bytes, int offset, int length, boolean write, int partition) {
      return objection(Arrays.copyOfRange(bytes, offset, offset + length), write, partition);
    }
  }
}
