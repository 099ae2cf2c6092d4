/** What clients sent and got back, and what was done to them. This is all that the judge knows. */
@NullMarked
package dev.hawser.audit.record;

import org.jspecify.annotations.NullMarked;
