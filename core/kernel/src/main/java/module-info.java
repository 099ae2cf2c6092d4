/** What clients and servers have in common. It is no API: applications use {@code dev.hawser}. */
module dev.hawser.kernel {
    requires static dev.hawser.codegen;
    requires transitive org.jspecify;

    exports dev.hawser.kernel.bytes;
    exports dev.hawser.kernel.commit;
    exports dev.hawser.kernel.compute;
    exports dev.hawser.kernel.history;
    exports dev.hawser.kernel.keys;
    exports dev.hawser.kernel.lookup;
    exports dev.hawser.kernel.objects;
    exports dev.hawser.kernel.runtime;
    exports dev.hawser.kernel.values;
    exports dev.hawser.kernel.wire;
}
