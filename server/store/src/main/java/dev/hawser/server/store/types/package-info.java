/**
 * Keeps a blind writer from destroying fields and types that its snapshot could not show it. These checks can only deny an attempt, so no
 * promise on order or outcomes rests on them.
 */
@NullMarked
package dev.hawser.server.store.types;

import org.jspecify.annotations.NullMarked;
