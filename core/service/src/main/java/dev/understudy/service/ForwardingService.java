package dev.understudy.service;

/** A service that has the methods of another, and says of a command what that one says. */
public interface ForwardingService extends Service {
  Service service();

  @Override
  default byte[] keyOf(byte[] bytes, int offset, int length) {
    return service().keyOf(bytes, offset, length);
  }

  @Override
  default boolean isSeveral() {
    return service().isSeveral();
  }

  @Override
  default boolean hasKeyState() {
    return service().hasKeyState();
  }

  @Override
  default String methodOf(byte[] bytes, int offset, int length) {
    return service().methodOf(bytes, offset, length);
  }

  @Override
  default Gate gate(byte[] enabledSchema, int partitions) {
    return service().gate(enabledSchema, partitions);
  }
}
