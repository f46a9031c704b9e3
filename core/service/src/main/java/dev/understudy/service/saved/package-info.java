/** Encodes and checks the states that services save. */
@NullMarked
package dev.understudy.service.saved;

import org.jspecify.annotations.NullMarked;
