// Starts headless Chromium.

const { execSync } = require("node:child_process");
const { chromium } = require("playwright-core");

const FLAGS = ["--disable-background-networking", "--disable-component-update", "--disable-quic", "--disable-sync"];

exports.launch = () => {
  const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
  return chromium.launch({ executablePath, args: FLAGS });
};
