/** What a service author compiles against. */
@NullMarked
package dev.understudy.api;

import org.jspecify.annotations.NullMarked;
