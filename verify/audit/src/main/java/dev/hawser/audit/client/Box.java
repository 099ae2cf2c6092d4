package dev.hawser.audit.client;

import org.jspecify.annotations.Nullable;

/** What a slot holds. The stamp names the run of the transaction that wrote it, so no two writes are alike. */
public record Box(String container, String stamp) {
    static String text(@Nullable Box box) {
        return box == null ? "" : box.container + '@' + box.stamp;
    }
}
