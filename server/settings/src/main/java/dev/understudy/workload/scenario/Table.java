package dev.understudy.workload.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** One table of a file being read. Every error that it raises names the key and its place. */
final class Table {
  private final JsonNode node;
  private final String path;
  private final Function<String, String> place;

  /** The function turns a path into the start of a message, such as "line 3: ". */
  Table(JsonNode node, String path, Function<String, String> place) {
    this.node = node;
    this.path = path;
    this.place = place;
  }

  Table table(String name) {
    JsonNode child = node.path(name);
    require(
        name,
        child.isObject() || child.isMissingNode(),
        "this must be a single table, headed [" + name + "]");
    return new Table(child, path + name + ".", place);
  }

  List<Table> tables(String name, int most) {
    JsonNode child = node.path(name);
    boolean tables = child.isArray() && child.valueStream().allMatch(JsonNode::isObject);
    require(
        name,
        tables || child.isMissingNode(),
        "each must be a table headed [[" + name + "]], with double brackets");
    require(name, child.size() <= most, "there are " + child.size() + ", and the limit is " + most);
    List<Table> all = new ArrayList<>();
    child.forEach(item -> all.add(new Table(item, path + name + "." + all.size() + ".", place)));
    return all;
  }

  List<String> names() {
    return node.propertyStream().map(Map.Entry::getKey).toList();
  }

  Table allow(List<ScenarioKey<?>> keys) {
    return allowNames("key", keys.stream().map(ScenarioKey::name).toList());
  }

  Table allowNames(String what, Collection<String> valid) {
    for (String name : names()) {
      if (!valid.contains(name)) {
        String home = ScenarioKeys.tableOf(name);
        require(
            name,
            home == null || path.contains(home.replaceAll("\\W", "")),
            "this key belongs under " + home);
        throw new ScenarioException(
            place.apply(path + name) + Spelling.unknown(what, name, valid).getMessage());
      }
    }
    return this;
  }

  boolean has(ScenarioKey<?> key) {
    return node.has(key.name());
  }

  <T> T get(ScenarioKey<T> key) {
    return has(key) ? get(key.name(), key.form()) : key.otherwise();
  }

  <T> T get(String name, Form<T> form) {
    try {
      return form.reader().apply(node.path(name));
    } catch (ScenarioException bad) {
      throw error(name, String.valueOf(bad.getMessage()));
    }
  }

  int count(ScenarioKey<Long> key) {
    return Math.toIntExact(get(key));
  }

  void require(String name, boolean holds, String complaint) {
    if (!holds) {
      throw error(name, complaint);
    }
  }

  private ScenarioException error(String name, String complaint) {
    return new ScenarioException(place.apply(path + name) + name + ": " + complaint);
  }
}
