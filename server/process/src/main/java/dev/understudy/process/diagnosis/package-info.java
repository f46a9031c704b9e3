/** What a node tells of its calls: the slow ones, spans, and a service's own lines and meters. */
@NullMarked
package dev.understudy.process.diagnosis;

import org.jspecify.annotations.NullMarked;
