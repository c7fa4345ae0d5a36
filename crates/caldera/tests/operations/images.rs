//! Image encoders on nodes without the model's files, with faulty memory and under a `memory_limit`.

#[allow(dead_code)]
#[path = "../support/image_model.rs"]
mod image_model;

use std::fs;
use std::io::Cursor;
use std::path::{Path, PathBuf};

use image::{GrayImage, ImageFormat};
use serde_json::{Value, json};

use self::image_model::{create_data_url, create_image_chat, create_image_part, generate_image_model};
use crate::memory::{assert_peak_within_limit, start_with_least_memory_limit};
use crate::memory_errors::NodeMemory;
use crate::site::*;

/// Only the machines of `source_indexes` have the model's files.
fn install_image_model(machine_count: usize, source_indexes: &[usize]) -> (Site, PathBuf) {
    let site = Site::install(machine_count, "mesh", "kv_disk = 0");
    let model_path = generate_image_model(site.directory.path());
    for index in 0..machine_count {
        site.edit_config(index, |config| {
            config.settings.model = Some(site.get_path("absent"));
            source_indexes.iter().for_each(|&index| config.nodes[index].settings.model = Some(model_path.clone()));
        });
    }
    (site, model_path)
}

/// Repeats the call while it gets 503, and returns the status code and the body of its response.
fn send_chat(site: &Site, index: usize, body: &Value) -> (u16, Value) {
    let mut response = None;
    wait_until(TIMEOUT, "the request is acknowledged", || {
        let call = site.http.post(site.get_url(index, "/v1/chat/completions")).json(body);
        response.insert(call.send().unwrap()).status() != 503
    });
    response.map(|response| (response.status().as_u16(), response.json().unwrap())).unwrap()
}

fn read_tensor(model_path: &Path, name: &str) -> Vec<u8> {
    let bytes = fs::read(model_path.join("model.safetensors")).unwrap();
    let (header_length, rest) = bytes.split_first_chunk().unwrap();
    let (header, data) = rest.split_at(usize::from_le_bytes(*header_length));
    let offsets = serde_json::from_slice::<Value>(header).unwrap()[name]["data_offsets"].take();
    let [start, end] = serde_json::from_value::<[usize; 2]>(offsets).unwrap();
    data[start..end].to_vec()
}

#[test]
fn node_without_the_files_encodes_tiles_and_repairs_a_flipped_weight() {
    let (mut site, model_path) = install_image_model(3, &[1]);
    (0..3).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    let mut records = String::new();
    let mut complete_chat = |site: &Site, seed: u64| {
        let mut body = create_image_chat([seed, seed + 1], "Which?", 12);
        body["return_token_ids"] = true.into();
        let (status, reply) = send_chat(site, 2, &body);
        assert_eq!(status, 200, "{reply}");
        records += &format!("{}\n", json!({"body": body, "token_ids": reply["choices"][0]["token_ids"]}));
    };
    complete_chat(&site, 0);
    if let Some(memory) = NodeMemory::open(&site, 2) {
        for address in memory.find_bytes(&read_tensor(&model_path, "model.vision_model.post_layernorm.weight")) {
            memory.flip_bits(address + 2, 0x40);
        }
        complete_chat(&site, 2);
        wait_until(TIMEOUT, "the status names ws2", || {
            site.get_status(0)
                .warning
                .is_some_and(|warning| warning.contains("1 on ws2, the last in the image encoder"))
        });
    }
    fs::write(site.get_path("records.jsonl"), records).unwrap();
    get_text(site.run_command("reference --model image-model --records records.jsonl --threads 2"), true);
}

#[test]
fn node_under_its_least_memory_limit_reads_drawings_and_refuses_a_larger_image() {
    let (mut site, _) = install_image_model(2, &[0, 1]);
    let memory_limit = start_with_least_memory_limit(&mut site, 100..400);
    let create_chat = |width, height| {
        let mut file = Cursor::new(Vec::new());
        GrayImage::from_pixel(width, height, [200].into()).write_to(&mut file, ImageFormat::Png).unwrap();
        let content = [create_image_part(&create_data_url(file.get_ref()))];
        json!({"messages": [{"role": "user", "content": content}], "max_tokens": 2})
    };
    // A5 at 300 dpi.
    let drawing_chat = create_chat(1748, 2480);
    std::thread::scope(|scope| {
        for _ in 0..12 {
            scope.spawn(|| {
                let (status, reply) = send_chat(&site, 1, &drawing_chat);
                assert_eq!(status, 200, "{reply}");
            });
        }
    });
    let (status, reply) = send_chat(&site, 1, &create_chat(8000, 8000));
    assert_eq!((status, &reply["error"]["code"]), (413, &json!("call_too_large")), "{reply}");
    assert_peak_within_limit(&site, 1, memory_limit);
}
