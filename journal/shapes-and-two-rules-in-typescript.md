# Shapes and two rules in TypeScript

This decision is current. It replaces [the comparison of values](unknown-fields-in-typescript.md).
