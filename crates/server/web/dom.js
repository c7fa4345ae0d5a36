// Helpers of both pages. Strings become text nodes, never HTML.

export const getElement = (id) => document.getElementById(id);

export const formatNumber = (value, digitCount = 0) =>
  value.toLocaleString("en-US", { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount });

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** Shows a modal dialog with a form of `children`, and removes it when it closes. */
export function openDialog(...children) {
  const dialog = createElement("dialog", "", Object.assign(createElement("form", "", ...children), { method: "dialog" }));
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/** Returns whether the user chose the button `actionLabel`. The default is to cancel. */
export function confirmAction(question, actionLabel) {
  const actionButton = Object.assign(createElement("button", "primary", actionLabel), { value: "confirmed" });
  const dialog = openDialog(createElement("p", "", question), createElement("menu", "", createElement("button", "", "Cancel"), actionButton));
  return new Promise((resolve) => dialog.addEventListener("close", () => resolve(dialog.returnValue === actionButton.value)));
}
