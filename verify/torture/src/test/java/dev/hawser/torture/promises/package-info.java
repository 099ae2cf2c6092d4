/** The promises of docs/design.md, each as a story about real server processes. */
package dev.hawser.torture.promises;
