//! Variables that count machines: those that scripts commonly set, and those of cloud platforms.

use anyhow::{Context, Result};
use reshuffle_program::settings::Environment;

use super::hints::{Hints, Told, variable};

const RANKS: [&str; 3] = ["NODE_RANK", "GROUP_RANK", "MACHINE_RANK"];
/// Scripts use these names for other things too, so they count only beside a machine's rank.
const COUNTS_BESIDE_A_RANK: [&str; 5] =
    ["NUM_NODES", "GROUP_WORLD_SIZE", "NUM_MACHINES", "NODE_COUNT", "AZUREML_NODE_COUNT"];

pub fn of_scripts(environment: Environment) -> Result<Hints> {
    let rank = variable(environment, &RANKS)?;
    let counts = [&["NNODES"][..], if rank.is_some() { &COUNTS_BESIDE_A_RANK } else { &[] }].concat();
    Ok(Hints {
        machines: variable(environment, &counts)?,
        rank,
        head: variable(environment, &["MASTER_ADDR"])?,
        torch_port: variable(environment, &["MASTER_PORT"])?,
    })
}

/// SageMaker's, or else SkyPilot's.
pub fn of_clouds(environment: Environment) -> Result<Hints> {
    let addresses = variable::<String>(environment, &["SKYPILOT_NODE_IPS"])?;
    Ok(sagemaker(environment)?.or(Hints {
        machines: variable(environment, &["SKYPILOT_NUM_NODES"])?,
        rank: variable(environment, &["SKYPILOT_NODE_RANK"])?,
        head: addresses.map(|told| told.map(|all| all.split_whitespace().take(1).collect())),
        torch_port: None,
    }))
}

fn sagemaker(environment: Environment) -> Result<Hints> {
    let Some(Told { value: list, source }) = variable::<String>(environment, &["SM_HOSTS"])? else {
        return Ok(Hints {
            machines: variable(environment, &["SM_HOST_COUNT"])?,
            rank: variable(environment, &["SM_CURRENT_HOST_RANK"])?,
            head: variable(environment, &["SM_MASTER_ADDR"])?,
            torch_port: None,
        });
    };
    let mut hosts: Vec<String> =
        serde_json::from_str(&list).with_context(|| format!("{source} is {list:?}, and no list of hosts"))?;
    hosts.sort();
    let own = variable::<String>(environment, &["SM_CURRENT_HOST"])?;
    Ok(Hints {
        rank: own.and_then(|own| Some(Told::by(&own.source, hosts.binary_search(&own.value).ok()? as u32))),
        head: hosts.first().map(|first| Told::by(&source, first.clone())),
        machines: Told::parse(Some(&hosts.len().to_string()), source)?,
        torch_port: None,
    })
}
