/** Finds all that one key owns, removes it, and keeps earlier writes from bringing it back. */
@NullMarked
package dev.understudy.service.erasure;

import org.jspecify.annotations.NullMarked;
