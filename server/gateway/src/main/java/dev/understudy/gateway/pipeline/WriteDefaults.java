package dev.understudy.gateway.pipeline;

/**
 * What an operator has stated for all of a gateway's clients, so that their writes need not.
 *
 * @param idNone whether a write that says nothing of an id counts as {@code ID NONE}
 * @param afterNone whether one that has an id and says nothing of its order counts as {@code AFTER
 *     NONE}
 */
public record WriteDefaults(boolean idNone, boolean afterNone) {
  public static final WriteDefaults NONE = new WriteDefaults(false, false);
}
