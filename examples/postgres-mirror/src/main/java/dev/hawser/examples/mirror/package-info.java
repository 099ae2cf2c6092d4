/** An example of a consumer whose effects happen exactly once. */
@NullMarked
package dev.hawser.examples.mirror;

import org.jspecify.annotations.NullMarked;
