/** The managers' care of their own group: write-offs, rebuilding, and who should lead. */
@NullMarked
package dev.understudy.manager.group;

import org.jspecify.annotations.NullMarked;
