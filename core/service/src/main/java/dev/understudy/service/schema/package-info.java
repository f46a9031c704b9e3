/** What a service's interface and stored types look like, and which changes to them are allowed. */
@NullMarked
package dev.understudy.service.schema;

import org.jspecify.annotations.NullMarked;
