export const formatCount = (count) => count.toLocaleString("en");
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatDigits = (value) => String(Number(value.toPrecision(3)));

export function formatBytes(count) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, count)) / 3));
  return `${formatDigits(count / 1000 ** exponent)} ${units[exponent]}`;
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${formatDigits(seconds / 3600)} h`;
}
