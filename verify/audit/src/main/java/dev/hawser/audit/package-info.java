/**
 * An independent check of Hawser's promises. It was written from the documents and the public API, and its load and its judge share no
 * logic with the system or its other checkers. Clients record what they send and get back while servers fail, and a judge
 * holds the record against each promise.
 */
@NullMarked
package dev.hawser.audit;

import org.jspecify.annotations.NullMarked;
