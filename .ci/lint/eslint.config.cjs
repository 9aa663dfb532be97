// ESLint's recommended rules. The workbench runs in a browser, and the tests that drive it run in both worlds.

const { configs } = require("@eslint/js");
const { browser, node } = require("globals");

module.exports = [configs.recommended, { languageOptions: { globals: { ...browser, ...node, Yasgui: "readonly" } } }];
