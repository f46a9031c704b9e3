package dev.understudy.service;

import dev.understudy.service.call.Contract;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.Objects;

/**
 * What one service must know of all that are hosted with it.
 *
 * @param name its own, which is empty for the first
 * @param contracts those of all services, by their interfaces
 * @param keepMillis the longest that any keeps its events, since a partition's expire together
 */
record Surroundings(String name, Map<Class<?>, Contract> contracts, long keepMillis) {
  Contract contractOf(Type type) {
    return Objects.requireNonNull(contracts.get(type));
  }
}
