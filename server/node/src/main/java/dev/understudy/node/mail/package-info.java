/**
 * Carries messages between keys from the primary that has committed them to that of their target.
 */
@NullMarked
package dev.understudy.node.mail;

import org.jspecify.annotations.NullMarked;
