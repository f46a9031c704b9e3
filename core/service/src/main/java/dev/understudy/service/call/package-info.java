/** The bytes of commands and results, and their Java methods. */
@NullMarked
package dev.understudy.service.call;

import org.jspecify.annotations.NullMarked;
