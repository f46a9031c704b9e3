package dev.understudy.manager.state;

/** The managers' verdict on a node. */
public enum Health {
  UP,
  /** Its disk is far slower than its peers'. It sheds its roles where two members remain. */
  SLOW,
  /** It is about to stop, and sheds its roles. */
  LEAVING,
  /** The managers do not hear it, nor any peer that would complain if it were dead. */
  UNHEARD,
  /** Its peers, or it itself, said that it does not work. */
  DOWN;

  public boolean isAlive() {
    return this != UNHEARD && this != DOWN;
  }
}
