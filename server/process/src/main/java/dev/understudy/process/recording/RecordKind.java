package dev.understudy.process.recording;

/** What a recording consists of. The file holds the ordinal. */
enum RecordKind {
  EVENT("end its callback"),
  CRASH("crash"),
  END("end its recording"),
  NANOS("read the clock"),
  WALL_TIME("read the wall clock"),
  RANDOM("draw a random number"),
  BUSY_NANOS("look how busy its threads are"),
  HEAP_SHARE("look at the heap"),
  TIMER("set a timer"),
  CANCEL("cancel a timer"),
  TASK("queue a task"),
  WORK("give work to a worker"),
  HALT("halt"),
  LISTEN("listen"),
  CONNECT("dial"),
  SEND("send a frame"),
  ASK_CONNECTION("look at a connection"),
  SET_CONNECTION("change or close a connection"),
  DIRECTORY("use its directory"),
  WRITE_FILE("write or sync a file"),
  READ_FILE("read a file"),
  BOOT_MEMORY("use its boot memory"),
  READ_STORE("read its store"),
  MACHINE("look which machine it is on");

  static final RecordKind[] ALL = values();

  final String action;

  RecordKind(String action) {
    this.action = action;
  }
}
