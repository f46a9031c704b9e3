/** What real and emulated servers share: their settings, and the loading of a service's build. */
@NullMarked
package dev.understudy.settings;

import org.jspecify.annotations.NullMarked;
