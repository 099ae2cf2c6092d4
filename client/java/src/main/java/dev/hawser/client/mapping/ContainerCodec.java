package dev.hawser.client.mapping;

/** What the mappings of lists, sets and maps have in common. */
interface ContainerCodec extends Codec {
    /** A missing field is read as an empty container, so a null must be stored to come back as one. */
    @Override
    default boolean omitsNull() {
        return false;
    }
}
