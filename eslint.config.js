import js from '@eslint/js';
import { defineConfig, globalIgnores } from 'eslint/config';
import globals from 'globals';
import typescript from 'typescript-eslint';
import { noCircles } from './client/typescript/lint/no-circles.mjs';

export default defineConfig(
  globalIgnores(['**/dist', '**/target']),
  js.configs.recommended,
  typescript.configs.recommended,
  {
    files: ['client/typescript/src/**'],
    plugins: { hawser: { rules: { 'no-circles': noCircles } } },
    rules: {
      'hawser/no-circles': 'error',
      '@typescript-eslint/no-import-type-side-effects': 'error',
    },
  },
  {
    files: ['**/*.mjs'],
    languageOptions: { globals: globals.node },
  },
);
