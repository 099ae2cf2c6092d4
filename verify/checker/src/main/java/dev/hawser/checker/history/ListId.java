package dev.hawser.checker.history;

/** Names one list. */
public record ListId(String share, String key) {
    @Override
    public String toString() {
        return share + ':' + key;
    }
}
