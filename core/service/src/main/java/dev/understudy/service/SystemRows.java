package dev.understudy.service;

import dev.understudy.api.Rows;

/** A partition's {@link SystemGroups}. */
public interface SystemRows {
  Rows system(byte[] group);
}
