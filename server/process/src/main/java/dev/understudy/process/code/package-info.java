/** Loads a user's service, and keeps the versions that a log still needs. */
@NullMarked
package dev.understudy.process.code;

import org.jspecify.annotations.NullMarked;
