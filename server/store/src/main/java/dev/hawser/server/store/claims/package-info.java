/** Tables that answer quickly who has claimed a key or a range. Both prepared attempts and turns are kept in them. */
@NullMarked
package dev.hawser.server.store.claims;

import org.jspecify.annotations.NullMarked;
