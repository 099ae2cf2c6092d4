/** The rules in the client on which a promise rests. They have no clock and no tunable, so no policy can bend them. */
@NullMarked
package dev.hawser.client.safety;

import org.jspecify.annotations.NullMarked;
