/** Generates the codecs of messages. Only the build needs it. */
module dev.hawser.codegen {
    requires transitive java.compiler;
    requires static org.jspecify;

    exports dev.hawser.codegen;
}
