package dev.understudy.state.rows;

import dev.understudy.api.Rows;

/** Groups of ordered rows by encoded name, without the checks that a service needs. */
public interface Groups {
  Rows rows(byte[] name);
}
