import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { rules: { eqeqeq: ["error", "smart"], "no-var": "error", "prefer-const": "error" } },
  {
    files: ["web/**"],
    languageOptions: { globals: globals.browser },
  },
  { files: ["web/node/**"], languageOptions: { globals: globals.node } },
  { ignores: ["web/**"], languageOptions: { globals: { ...globals.browser, ...globals.node } } },
];
