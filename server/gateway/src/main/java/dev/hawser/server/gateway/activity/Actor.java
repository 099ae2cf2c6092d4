package dev.hawser.server.gateway.activity;

import org.jspecify.annotations.Nullable;

/**
 * Who has sent a transaction, and what they have called it.
 *
 * @param identity null stands for all identities that are not listed
 * @param label null stands for all labels of the identity that are not listed
 */
public record Actor(@Nullable String identity, @Nullable String label) {
    Actor coarser() {
        return new Actor(label == null ? null : identity, null);
    }
}
