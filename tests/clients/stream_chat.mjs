// Usage: node stream_chat.mjs BASE_URL REQUEST_JSON
// Streams one chat completion with the official JavaScript SDK. Prints each chunk, and then the completion that the
// SDK assembled, as JSON lines.

import OpenAI from "openai";

const [baseURL, requestJson] = process.argv.slice(2);
const client = new OpenAI({ baseURL, apiKey: "none", maxRetries: 0 });
const stream = client.chat.completions.stream(JSON.parse(requestJson));
for await (const chunk of stream) console.log(JSON.stringify(chunk));
console.log(JSON.stringify(await stream.finalChatCompletion()));
