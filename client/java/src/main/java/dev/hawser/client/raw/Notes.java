package dev.hawser.client.raw;

import dev.hawser.kernel.values.CollectionKey;

/** Names the maps of a share in which Hawser keeps notes for itself. */
public final class Notes {
    public static final String OF_KEYS = CollectionKey.KEY_NOTES;
    public static final String OF_IMPORTS = "$imports";

    /** The field of an import's note that is other than 0 while the share is closed. */
    public static final String FILLER = "filler";

    public static final String OF_LEASES = "$leases";

    private Notes() {}

    /** No application has asked for these entries, so a consumer that reads every change as one of its own types is given them only if it names them. */
    public static boolean areIn(String collection) {
        return collection.equals(OF_KEYS) || collection.equals(OF_IMPORTS) || collection.equals(OF_LEASES);
    }
}
